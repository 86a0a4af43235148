#!/bin/bash
# Plays an independent test's students against one program, on 32 cores, as root. Each call plays one round, three seeds side by side.
#   lectures-in-turn.sh prepare RIG WORK       builds the rig as it is, and with verified-ranges.patch, and records new films
#   lectures-in-turn.sh ROUND WORK DRIFTWOOD   ROUND is video, exam or rates. Needs nginx, mpv and ffmpeg
set -u
here=$(dirname "$(realpath "$0")")

record() { # three recordings of 20 minutes at 600 kbit/s: an MP4 with its index first, one with it last, and a Matroska file
	mkdir -p "$1"
	for film in a.mp4:30:'-movflags +faststart' b.mp4:75: c.mkv:45:; do
		IFS=: read -r name gop flags <<<"$film"
		ffmpeg -nostdin -loglevel error -y -f lavfi -i "testsrc2=s=320x180:r=15,noise=alls=30:allf=t:all_seed=$RANDOM" -f lavfi -i "anoisesrc=r=22050:seed=$RANDOM" -t 1200 \
			-c:v libx264 -threads 1 -preset ultrafast -g "$gop" -b:v 560k -maxrate 600k -bufsize 600k -c:a aac -b:a 48k $flags "$1/$name" &
	done
	wait
}

if [ "$1" = prepare ]; then
	for i in 0 1 2; do record "$3/films$i" & done
	cp -r "$2" "$3/rig" && chmod -R u+w "$3/rig" && go build -C "$3/rig" -o ../students &&
		patch -s -d "$3/rig" -p1 <"$here/verified-ranges.patch" && go build -C "$3/rig" -o ../more || exit 2
	wait
	exit
fi

round=$1 work=$2 program=$3
play() { # NAME FIRST-CORE CORES RIG ARGUMENTS...
	taskset -c "$2-$(($2 + $3 - 1))" timeout "${LIMIT:-300}" "$work/$4" -temp /dev/shm -seed $((${SEED:-70} + i)) "${@:5}" "$program" >"$work/$1$i.txt" 2>&1
	echo "exit $?" >>"$work/$1$i.txt"
}
for i in 0 1 2; do
	case $round in
	video) play video $((i * 8)) 8 students -nginx "${NGINX-nginx}" video & ;;
	exam) play exam $((i * 10)) 10 students exam & ;;
	rates)
		play model $((i * 10)) 6 more -for 35s rates &
		play mpv $((i * 10 + 6)) 4 more -for 45s -films "$work/films$i" -links 1:3,4:3,20:1,100:1 rates &
		;;
	esac
done
[ "$round" = video ] && for i in 0 1 2; do play pages $((24 + i * 2 + i / 2)) $((2 + (i > 0))) students pages & done
wait

case $round in video) names="video pages" ;; exam) names=exam ;; rates) names="model mpv" ;; esac
for name in $names; do
	for i in 0 1 2; do
		echo -n "$name$i: "
		sed -nE 's/^target.*: ([0-9.]+), limit.*: (h|M).*/\1\2/p; s/.*crossings ([0-9.]+).*/crossings \1/p; s/.*p99 lag ([^,]*),.*/lag \1/p; s/^(exit.*|INVALID|FAILED.{,60}|cannot.{,80}).*/\1/p
			s/^  nginx, bbr.* first ([0-9.]+) .* seek ([0-9.]+) .*/nginx \1 \2/p; s/^  nginx, page ([0-9.]+).*/nginx \1/p
			s/^ *([0-9]+) Mbit.*start [0-9.]+.([0-9.]+).*nginx [0-9.]+.([0-9.]+),.*seek [0-9.]+.([0-9.]+).[0-9.]+ \(([0-9]+)\), nginx [0-9.]+.([0-9.]+),[^;]*;( stalls)?/\1:\2 \3 \4 \6 n\5/p' "$work/$name$i.txt" | tr '\n' '|'
		echo
	done
done
