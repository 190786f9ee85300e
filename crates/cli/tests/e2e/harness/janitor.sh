# Cleans up a sandbox ($1) with the binary under test ($2), once the test closes our input or dies.
read -r _
root=$1 trunkline=$2
grep -F " $root/" /proc/self/mounts | cut -d' ' -f2 | sort -r | while read -r mount; do
    umount -l "$mount" || fusermount3 -uz "$mount"
done
for cache in "$root"/cache* "$root"/home/.cache/trunkline; do
    [ -d "$cache" ] && "$trunkline" daemon stop --cache-dir "$cache"
done
for cluster in "$root"/*/cluster.toml "$root"/home/.local/share/trunkline/cluster/cluster.toml; do
    [ -f "$cluster" ] && "$trunkline" down --dir "${cluster%/*}"
done
chmod -R u+rwX "$root"
rm -rf "$root"
