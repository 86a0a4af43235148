# An hour of trying to delete what is live

An independent test of freeing, on real processes. It is under way.
