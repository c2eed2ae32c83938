# A term's file rotted before the node could answer

A node synced a new term, its answer was lost with the connection, and the file rotted. The leader asked again, and the node answered from memory. The check "deaf leader" read the term only from an intact file, and so took the leader to lack that vote.

It now also takes what that very file held before it rotted. The term must still have been synced, and the node must still have listed its records afterwards.
`test_a_node_has_taken_a_term_though_its_file_has_rotted_before_it_could_say_so` fails with the check as it was.

**Second reading.** A reader who did not write the change accepts it, by reading. Only bytes that were durable in that same file count, so a node that answers before its sync is caught as before.

A rotten file's promise binds the node to nothing later, as before, since a restart forgets it. The first version of this change missed that, and a narrow storm showed it.
