"""How the agents of a store without servers start a run's coordinator, find it, and are let in.

Nothing here bears on safety, which rests on the run's records alone. A wrong choice costs only time.
"""
