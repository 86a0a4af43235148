# Freeing
