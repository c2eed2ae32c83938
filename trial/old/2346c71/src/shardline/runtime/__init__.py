"""What every role needs from its process: the clock, tasks, buffers, memory and files."""
