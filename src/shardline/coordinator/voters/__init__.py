"""The nodes whose majority every change and every answer needs. journal/voters.md has the design and the proofs."""
