#!/bin/sh
# run.sh PROGRAM SEED [OUT]: all nine parts, in six to eight minutes on six cores. It exits 0 if all held.
# It needs root, tc, nft, mkfs.ext4, Chromium, and /dev/shm (or $SCRATCH) for its disks.
program=${1:?give a program and a seed} seed=${2:?give a seed} out=${3:-$(mktemp -d)}
mkdir -p "$out"
for lane in mix outages losses churn "edges courses secrecy power room"; do
	for part in $lane; do
		python3 -B "$(dirname "$0")/$part.py" "$program" "$seed" "$out/$part" >"$out/$part.txt" 2>&1
	done &
done
wait
cd "$out" && grep BROKEN ./*.txt
held=$(grep -l '[0-9] held$' ./*.txt | wc -l)
echo "$held of 9 parts held; the records are in $out"
[ "$held" = 9 ]
