module driftwood

go 1.26
