# A lost leader is named even if its job never ends

A reader out of reach now calls the roll before it pins, and each such record deposes the leader under the planted bug `pin-deposes-the-leader`. So the job never ended, and `reader_out_of_reach` failed before the assertion by which the hunt knows that bug. That assertion now also runs after a failure of the one before. Both remain, with the same limits, so exactly the same histories pass.
