# Tests that read the wire, or made tags

[Every link is now encrypted](../encrypted-by-default.md), so no test can find a word on the wire or make a frame's tag by hand. `tests/support/secured.py` has one end of a link as a blocking socket, and somebody who ends TLS between two others.

| Test | What became of it |
|---|---|
| All that hold a request back in a `Proxy` | The tests are unchanged, and their processes have default settings. The proxy gets the operator's token, ends TLS on both sides and signs as the server. The tests of what an eavesdropper sees give it no token. |
| `test_a_bit_that_is_changed_in_any_slice_or_in_the_tag_is_noticed` | It changes the sealed records, from their first byte to the last byte of the last one's tag. |
| `test_a_changed_payload_is_refused_in_both_directions`, `test_a_damaged_handshake_is_not_taken_for_another_token_or_release` | One test damages each byte of a whole conversation in turn, each way. Nothing changed may be accepted, and the only error allowed is `UnavailableError`. It skips the two bytes of each record's length, since a longer record only makes its reader wait. The version of a record that is not encrypted may be ignored, as RFC 8446 says. |
| `test_a_request_cannot_be_sent_twice` | It finds the request by its place, and no longer by its name. |
| `test_no_request_follows_...` (two) | They looked for the names of requests, which would now pass whatever was sent. They count what the client sends on each connection: a ClientHello and a proof, and no more. |
| `test_a_handshake_that_is_borrowed_on_a_dead_nodes_port_opens_nothing`, `test_a_stranger_who_borrows_a_handshake_...` | The server used to take a borrowed proof, and refuse the frames after it. It must now refuse the proof. The second still has its control, in which the stranger has the token and is served. |
| `test_a_job_that_passes_a_signature_on_cannot_answer_in_the_servers_place` | There is no share to swap. The job gets a real signature in its own session, and shows it in the client's. A new control gives it the server's key, with which it succeeds. |
| `test_a_certificate_is_not_enough_to_sit_in_the_middle` | Its control was a relay with the server's own key, which got in. That must now fail too, and the control has the token. |
| `test_a_server_greets_only_a_client_with_a_certificate_and_tls_1_3` | There is no second greeting, so it asks whether the server answers a proof. |
| `test_a_proof_cannot_be_replayed`, `test_nothing_is_served_without_the_right_token` | The same, inside TLS. |
| `test_whoever_watches_an_upload_does_not_learn_its_key` | It checked that the key was masked anew each time. Now not even the field's name may show. |
| `test_a_flood_of_key_updates_does_not_hold_the_event_loop` | A read used to take one update. It now takes those of one read of the socket, which has at most 16 KiB, so the test sends 2,000 and demands that one read does not take them all. |
| `test_a_crawling_stranger_runs_out_of_time_but_a_client_may_stay` | The stranger crawls through a record, since other junk is refused at once. |
| The crawling peer of `ailing_agent.py` | It crawls through records of the usual size, at the same rate. |

A second reader found these as strict, but for the two that count what a client sends. They counted reads of the socket, so a request that came in one read with the proof would have passed. They now demand one record of the proof's size.
