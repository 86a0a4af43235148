# The model of freeing
