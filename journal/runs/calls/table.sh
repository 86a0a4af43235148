#!/bin/bash
# One turn of the table of calls, on 32 cores: table.sh PROGRAM CHECK-FOLDER CHECK BENCH PEERS-FOLDER [slow]
# CHECK is the independent check's program, and BENCH is driftwood-bench. A slow program's sections share the disk, to save time.
# It needs nginx and python3-libtorrent.
program=$1 folder=$2 check=$3 bench=$4 peers=$5 out=$(mktemp -d)
export AWS_ACCESS_KEY_ID=dummy AWS_SECRET_ACCESS_KEY=dummy AWS_EC2_METADATA_DISABLED=true
on() { taskset -c "$1" "$check" -sizes 1K,2M -big 2048 -small 20000 -only "${@:2}" "$program" > "$out/$2" 2>&1 || echo "FAILED $2: $(tail -1 "$out/$2")"; }

{
	on 16-23 idle,seek -dir /dev/shm
	on 16-23 roof,weed,garage -dir /dev/shm -weed "$peers/weed" -garage "$peers/garage"
} > "$out/failed1" &
{
	taskset -c 24-31 "$bench" --dir /dev/shm --only first,blobs,large,small --keepers 10 --sizes 3kB,50kB,5MB --span 1500ms --files 7000 --large 300MiB "$program" > "$out/.other" 2>&1 ||
		echo "FAILED $(tail -1 "$out/.other")"
} > "$out/failed2" &
{
	if [ "$6" ]; then
		on 8-15 small &
		on 0-7 blobs
		on 0-7 big
	else
		on 0-7 blobs
		on 0-7 big
		taskset -c 0-7 unshare -n "$folder/torrent.py" /tmp tcp > "$out/torrent"
		on 0-7 small
	fi
	wait
} > "$out/failed3"
wait

cat "$out"/* | tr -s ' ' | sed -nE '
	s|^(put ..) c=(32\|16) ([0-9]+).*p99 ([0-9]+).*front ([0-9.]+) back ([0-9.]+).*sent (x[0-9.]+).*|\1 \3/s p99 \4 cpu \5+\6 \7|p
	s|^get network (.. c=[0-9]+) ([0-9]+).*p50 ([0-9.]+) p99 ([0-9.]+).*front ([0-9.]+) back ([0-9.]+).*sent (x[0-9.]+).*|get \1 \2/s \3/\4ms cpu \5+\6 \7|p
	s|^get first-ever (..).*p50 ([0-9.]+).*|first \1 \2|p
	s|^(....).* get other (..) c=(32\|16) ([0-9]+).*p99 ([0-9.]+).*|\1 \2 \4/s p99 \5|p
	s|^(/files\|/lfs) whole.*p50 ([0-9]+).*|\1 \2|p
	s|^idle.* (laptop\|keeper): ([0-9.]+) CPU-ms/s, ([0-9]+).*|\1 \2 \3|p
	s|^([0-9]+) .*publish ([0-9.]+) s, again ([0-9.]+) s, fetch ([0-9.]+).*|\1: \2 \3 \4|p
	s|^a seek.*1024 KiB: |seek |p
	s|^(tcp.*fsync).*|\1|p
	s/^fetch big ([0-9.]+).*/fetch \1/p
	/FAILED|WRONG/p' | sort -u | cut -c1-110
sed -n '/== roof/,/== weed/p' "$out"/roof* | grep -i 'sha\|seal' | tr -s ' ' | cut -c1-60
tr -s ' ' < "$out/.other" | awk '/at a new node/ {a = a " " $NF} /x1:/ {next} /: a second/ {b = b " " $NF} /^(large|small)/ {c = c " " $NF} END {print "first" a "\nrates" b "\nfiles" c}'
rm -r "$out"
