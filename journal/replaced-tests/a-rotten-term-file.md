# A term's file rotted before the node could answer

A node synced a new term, its answer was lost with the connection, and the file rotted. The leader asked again, and the node answered from memory. The check "deaf leader" read the term only from an intact file, and so took the leader to lack that vote.

It now also takes what that very file held before it rotted. The term must still have been synced, and the node must still have listed its records afterwards.
`test_a_node_has_taken_a_term_though_its_file_has_rotted_before_it_could_say_so` fails with the check as it was.
