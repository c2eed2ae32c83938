"""What an operator's commands do to a store, apart from parsing options and printing."""
