"""The hosts of a large launch form groups, and one agent of each, its combiner, calls the coordinator for all.

A combiner keeps nothing and decides nothing. So any agent can take its place, and two at once cost only messages.
"""
