# Freeing by proof
