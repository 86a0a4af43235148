# Tags on copies
