#!/bin/bash
# Runs some variants of run.py at once, each on its own share of the cores. A rig plays its runs, which commas part, in turn.
#
#     side-by-side.sh AUDIT_DIR PROGRAM:VARIANT[,PROGRAM:VARIANT...]...
audit=$1
shift
cores=$(($(nproc) / $#))
out=$(mktemp -d -p /dev/shm)
first=0
for rig; do
	for run in ${rig//,/ }; do
		taskset -c "$first-$((first + cores - 1))" "$(dirname "$0")/run.py" "$audit" "${run%:*}" "$(mktemp -d -p "$out")" "${run#*:}"
	done >"$out/$first.txt" 2>&1 &
	first=$((first + cores))
done
wait
cat "$out"/*.txt
