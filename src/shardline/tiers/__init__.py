"""Where the bytes of saves live. interface.py is all that agents, `import` and the leader know of that."""
