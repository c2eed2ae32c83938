"""What `show` and `report` tell of a checkpoint, a save or a restore."""
