"""The stored tree: what a save notes of a state's form, and how a restore builds that form again."""
