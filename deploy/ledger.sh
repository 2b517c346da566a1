#!/usr/bin/env bash
# A replicated ledger: three members, each with PostgreSQL, Patroni 4 and etcd. See docs/ledger.md.
set -euo pipefail

usage() {
  cat <<'TEXT'
usage: ledger.sh COMMAND [--dir DIR] [--port PORT] [--hosts A,B,C] [--secrets DIR]

  up            install what is missing, start all three members here, print the URL
  up N          the same for member N (0, 1 or 2) alone, on the Nth of --hosts
  start N       bring a member back, with its disk current, old or empty
  stop N        stop a member cleanly          kill N     crash it
  down          stop every member that runs here, keeping the data
  url           print the URL                  primary    print the primary's number
  status        list the members
  install       install PostgreSQL, etcd and Patroni (Debian, as root)
  secrets       make the passwords and the certificate that members on --hosts must share
  pack FOLDER   copy the programs into FOLDER; with FOLDER/bin on PATH nothing is installed

  --dir         where all is kept (/var/lib/cofit-ledger); DIR/memberN is member N's disk
  --port        the first of twelve ports (5440)
  --secrets     the folder that `secrets` writes and `up` reads (DIR/secrets)

`up` remembers its options in DIR, so later commands need only --dir.
TEXT
  exit 2
}

say() { echo "ledger: $*" >&2; }
die() { say "$*"; exit 1; }

# retry SECONDS COMMAND...
retry() {
  local deadline=$((SECONDS + $1))
  until "${@:2}"; do ((SECONDS < deadline)) || return 1; sleep 0.3; done
}

## Programs

installed=/opt/cofit-patroni
newest_postgres() { find /usr/lib/postgresql/*/bin -maxdepth 0 2>/dev/null | sort -V | tail -1; }

# PostgreSQL refuses to run as root.
as_owner=()
if ((EUID == 0)); then
  owner=$(id -un postgres 2>/dev/null || echo nobody)
  as_owner=(setpriv --reuid "$owner" --regid "$(id -g "$owner")" --clear-groups)
fi

find_programs() {
  local initdb candidate
  initdb=$(PATH=$PATH:$(newest_postgres) command -v initdb) || return 1
  postgres_bin=$(dirname "$(readlink -f "$initdb")")
  hash etcd etcdctl openssl 2>/dev/null || return 1
  # Patroni 3.0 lost acknowledged rows when a primary came back on an old disk.
  for candidate in "$(command -v patroni)" "$installed/bin/patroni"; do
    if [[ $(cd / && "${as_owner[@]}" "$candidate" --version 2>/dev/null) == "patroni 4."* ]]; then
      patroni=$candidate
      return
    fi
  done
  return 1
}

install_programs() {
  find_programs && return
  ((EUID == 0)) || die "run 'install' as root, or put initdb, etcd, etcdctl and Patroni 4 on PATH"
  local packages=(postgresql etcd-server etcd-client openssl python3-venv)
  if ! dpkg -s "${packages[@]}" &>/dev/null; then
    apt-get update -qq
    DEBIAN_FRONTEND=noninteractive apt-get install -y -qq "${packages[@]}"
  fi
  /usr/bin/python3 -m venv "$installed"
  "$installed/bin/pip" install -q 'patroni[etcd3]==4.*' 'psycopg[binary]'
  find_programs || die "the programs are installed, but ${owner} cannot run them"
} >&2

pack() {
  local folder=$1 python site name
  install_programs
  python=$(readlink -f "$installed/bin/python3")
  site=$(echo "$installed"/lib/python3*/site-packages)
  mkdir -p "$folder"/{bin,lib,scripts}
  cp -rL --parents "${postgres_bin%/bin}" "/usr/share/postgresql/$(basename "${postgres_bin%/bin}")" \
    "$python" "/usr/lib/${python##*/}" "$site" "$folder"
  find "$folder" \( -name 'llvmjit*' -o -name bitcode -o -name 'config-3*' \) -prune -exec rm -r {} +
  cp "$(command -v etcd)" "$(command -v etcdctl)" "$folder/bin"
  { find "$folder/usr" -type f \( -name '*.so' -o -path '*/bin/*' \) -exec ldd {} + 2>/dev/null || true; } |
    awk '$3 ~ /^\// && $1 !~ /^lib(c|m|dl|rt|pthread|resolv)\.so/ { print $3 }' | sort -u |
    xargs cp -t "$folder/lib"
  ln -sf "..$postgres_bin/initdb" "$folder/bin/initdb"
  for name in patroni patronictl; do
    cp "$installed/bin/$name" "$folder/scripts/$name"
    cat >"$folder/bin/$name" <<WRAPPER
#!/bin/sh
root=\$(dirname "\$(readlink -f "\$0")")/..
export LD_LIBRARY_PATH="\$root/lib" PYTHONHOME="\$root/usr" PYTHONPATH="\$root$site"
exec "\$root$python" "\$root/scripts/$name" "\$@"
WRAPPER
  done
  chmod -R a+rX "$folder" && chmod a+x "$folder"/bin/patroni*
}

## Addresses and secrets

postgres_at() { echo "${host[$1]}:$((port + $1))"; }
etcd_at() { echo "https://${host[$1]}:$((port + 6 + $1))"; }
peer_at() { echo "https://${host[$1]}:$((port + 9 + $1))"; }
others() { echo $((($1 + 1) % 3)) $((($1 + 2) % 3)); }

# The password authenticates the server too (channel binding), so clients need no certificate.
url() {
  echo "postgres://cofit:$(<"$dir/secrets/cofit")@$(postgres_at 0),$(postgres_at 1),$(postgres_at 2)/cofit?sslmode=require&channel_binding=require&target_session_attrs=read-write"
}

make_secrets() (
  [[ -e $secrets/certificate.pem ]] && return
  mkdir -p "$secrets" && chmod 700 "$secrets" && umask 077
  names=IP:127.0.0.1
  for name in "${host[@]}"; do
    if [[ $name =~ ^[0-9.]+$ ]]; then names+=,IP:$name; else names+=,DNS:$name; fi
  done
  for role in cofit admin; do openssl rand -hex 24 >"$secrets/$role"; done
  openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -days 3650 -subj /O=cofit \
    -addext "subjectAltName=$names" -addext extendedKeyUsage=serverAuth,clientAuth \
    -keyout "$secrets/key.pem" -out "$secrets/certificate.pem" 2>/dev/null
)

## Processes

# launch NAME COMMAND...: the start time tells the process from a later one with its pid.
launch() {
  (cd / && exec setsid "${@:2}") >>"$dir/logs/$1.log" 2>&1 </dev/null &
  echo "$! $(started_at $!)" >"$dir/run/$1.pid"
}

started_at() { awk '{ sub(/.*\) /, ""); if ($1 != "Z") print $20 }' "/proc/$1/stat" 2>/dev/null; }

pid_of() {
  local pid started
  [[ -e $dir/run/$1.pid ]] && read -r pid started <"$dir/run/$1.pid" &&
    [[ -n $started && $(started_at "$pid") == "$started" ]] && echo "$pid"
}

# PostgreSQL's processes leave Patroni's session, but all work in the data directory.
postgres_pids() {
  "${as_owner[@]}" find /proc -mindepth 2 -maxdepth 2 -name cwd \
    \( -lname "$dir/member$1/postgres" -o -lname "$dir/member$1/postgres (deleted)" \) 2>/dev/null |
    cut -d/ -f3 | while read -r pid; do grep -qsx postgres "/proc/$pid/comm" && echo "$pid"; done || true
}

gone() { ! pid_of "$1" >/dev/null; }

halt() {
  local pid
  pid=$(pid_of "$2") || return 0
  kill "-$1" -- "-$pid" 2>/dev/null || true
  retry 20 gone "$2" || halt KILL "$2"
}

no_postgres() {
  local pids
  mapfile -t pids < <(postgres_pids "$1")
  ((${#pids[@]} == 0)) || { kill -KILL "${pids[@]}" 2>/dev/null; return 1; }
}

# stop_member SIGNAL N
stop_member() {
  halt KILL "mender$2"
  halt "$1" "patroni$2"
  retry 20 no_postgres "$2"
  halt KILL "etcd$2"
}

## etcd

# ask "MEMBERS" ETCDCTL-ARGUMENTS...
ask() {
  local endpoints="" n
  for n in $1; do endpoints+=,$(etcd_at "$n"); done
  # etcdctl's own timeout does not cover a transaction, which can then wait for ever.
  ETCDCTL_API=3 timeout --foreground 10 \
    etcdctl --endpoints "${endpoints#,}" --dial-timeout 1s --command-timeout 2s \
    --cacert "$certificate" --cert "$certificate" --key "$key" "${@:2}" 2>/dev/null
}

quorum_without() {
  local other
  for other in $(others "$1"); do ask "$other" get health >/dev/null || return; done
}

look_up() { ask "0 1 2" get "/cofit/ledger/$1" --print-value-only; }
leader() { look_up leader; }

rejoin() {
  local members id
  members=$(ask "$(others "$1")" member list) || return
  id=$(grep -F "$(peer_at "$1")" <<<"$members" | cut -d, -f1)
  [[ -z $id ]] || ask "$(others "$1")" member remove "$id" >/dev/null || return
  ask "$(others "$1")" member add "member$1" --peer-urls "$(peer_at "$1")" >/dev/null
}

# An old disk looks like a current one, and Raft must not vote from it. So whenever the other two
# can do without this member, it joins afresh and copies their few kilobytes.
start_etcd() {
  local n=$1 state=new data=$dir/member$1/etcd
  gone "etcd$n" || return 0
  if ! $founding && [[ ! -d $data/member ]]; then
    retry 120 quorum_without "$n" || die "member $n has an empty disk; start the other two first"
  fi
  if ! $founding_all && quorum_without "$n"; then
    rm -rf "$data"
    retry 120 rejoin "$n" || die "the other members' etcd will not let member $n join"
    state=existing
  fi
  launch "etcd$n" "${as_owner[@]}" env ETCD_EXPERIMENTAL_PEER_SKIP_CLIENT_SAN_VERIFICATION=true \
    etcd --name "member$n" --data-dir "$data" --initial-cluster-state "$state" \
    --initial-cluster "member0=$(peer_at 0),member1=$(peer_at 1),member2=$(peer_at 2)" \
    --listen-client-urls "https://$listen:$((port + 6 + n))" --advertise-client-urls "$(etcd_at "$n")" \
    --listen-peer-urls "https://$listen:$((port + 9 + n))" --initial-advertise-peer-urls "$(peer_at "$n")" \
    --client-cert-auth --trusted-ca-file "$certificate" --cert-file "$certificate" --key-file "$key" \
    --peer-client-cert-auth --peer-trusted-ca-file "$certificate" \
    --peer-cert-file "$certificate" --peer-key-file "$key" \
    --pre-vote --heartbeat-interval 200 --election-timeout 2000 --auto-compaction-retention 1
}

## Patroni

# write_patroni_config N ON-PROBATION
write_patroni_config() {
  local n=$1 admin
  admin=$(<"$dir/secrets/admin")
  cat >"$dir/run/create.sh" <<SCRIPT
#!/bin/sh
"$postgres_bin/psql" -v ON_ERROR_STOP=1 "\$1" <<SQL
CREATE ROLE cofit LOGIN PASSWORD '$(<"$dir/secrets/cofit")';
CREATE DATABASE cofit OWNER cofit;
SQL
SCRIPT
  chmod 700 "$dir/run/create.sh"
  cat >"$dir/run/patroni$n.yml" <<YAML
namespace: /cofit
scope: ledger
name: member$n
restapi:
  listen: $listen:$((port + 3 + n))
  connect_address: ${host[n]}:$((port + 3 + n))
  verify_client: required
  cafile: $certificate
  certfile: $certificate
  keyfile: $key
ctl: {cacert: $certificate, certfile: $certificate, keyfile: $key}
etcd3:
  hosts: [${host[0]}:$((port + 6)), ${host[1]}:$((port + 7)), ${host[2]}:$((port + 8))]
  protocol: https
  cacert: $certificate
  cert: $certificate
  key: $key
watchdog: {mode: "off"}
tags: {nofailover: $2}
bootstrap:
  initdb: [data-checksums, encoding: UTF8, locale: C]
  post_bootstrap: $dir/run/create.sh
  dcs:
    ttl: 20
    loop_wait: 1
    retry_timeout: 9
    synchronous_mode: quorum
    synchronous_mode_strict: true
    check_timeline: true
    primary_start_timeout: 0
    # The quorum decides who has every commit; a limit on lag could only rule that member out.
    maximum_lag_on_failover: 1099511627776
    postgresql:
      use_pg_rewind: true
      remove_data_directory_on_rewind_failure: true
      remove_data_directory_on_diverged_timelines: true
      parameters: {max_connections: 200, wal_keep_size: 256MB, max_slot_wal_keep_size: 8GB}
postgresql:
  listen: $listen:$((port + n))
  connect_address: $(postgres_at "$n")
  data_dir: $dir/member$n/postgres
  bin_dir: $postgres_bin
  pgpass: $dir/run/pgpass$n
  basebackup: [checkpoint: fast]
  authentication:
    superuser: {username: postgres, password: "$admin", sslmode: require, channel_binding: require}
    replication: {username: replica, password: "$admin", sslmode: require, channel_binding: require}
  pg_hba:
    - hostssl all all all scram-sha-256
    - hostssl replication replica all scram-sha-256
  parameters:
    ssl: "on"
    ssl_cert_file: $certificate
    ssl_key_file: $key
    password_encryption: scram-sha-256
    unix_socket_directories: ""
    wal_receiver_timeout: 10s
    wal_sender_timeout: 10s
    wal_retrieve_retry_interval: 1s
YAML
  ((EUID != 0)) || chown "$owner" "$dir/run/create.sh" "$dir/run/patroni$n.yml"
}

any_config() { find "$dir/run" -name 'patroni?.yml' -print -quit; }

## Elections
#
# A disk cannot say that it is old. So a member starts on probation, in which Patroni lets it neither
# vote nor stand, until it has been compared with the others.

on_probation() { grep -qs 'nofailover: true' "$dir/run/patroni$1.yml"; }

# Gives up the lead that the member held before it died. Patroni would otherwise resume it,
# from whatever the disk now holds.
forget_lead() {
  printf 'value("/cofit/ledger/leader") = "member%s"\n\ndel /cofit/ledger/leader\n\n\n' "$1" |
    ask "$1" txn >/dev/null
}

# Patroni's own recovery of a crashed primary adds to its log, so that an old disk looks the newest.
# Recovering as a replica adds nothing.
replay_log() {
  local data=$dir/member$1/postgres control=("${as_owner[@]}" "$postgres_bin/pg_ctl" -s -w -t 3600)
  [[ -e $data/global/pg_control && ! -e $data/backup_label ]] || return 0
  LC_ALL=C "$postgres_bin/pg_controldata" "$data" |
    grep -qE 'cluster state: +(in production|in crash recovery|shutting down)$' || return 0
  rm -f "$data/postmaster.pid"
  "${as_owner[@]}" touch "$data/standby.signal" &&
    (cd / && "${control[@]}" -D "$data" start && "${control[@]}" -D "$data" stop)
} >>"$dir/logs/patroni$1.log" 2>&1 </dev/null

# log_end N primary|replica: its timeline and the end of its log, as one word that sorts. Fails
# unless the member has that role, and has replayed all that it holds.
log_end() {
  local address answer role timeline high low
  address=$(postgres_at "$1")
  answer=$(PGPASSWORD=$(<"$dir/secrets/admin") timeout 5 "$postgres_bin/psql" -XAtq \
    "postgres://postgres@$address/postgres?replication=database&sslmode=require&channel_binding=require" \
    -c "SELECT CASE WHEN NOT pg_is_in_recovery() THEN 'primary' WHEN EXISTS (SELECT FROM pg_stat_activity
        WHERE wait_event IN ('RecoveryWalStream', 'RecoveryRetrieveRetryInterval')) THEN 'replica' END" \
    -c IDENTIFY_SYSTEM 2>/dev/null) || return
  IFS='|/' read -r role _ timeline high low _ <<<"${answer/$'\n'/|}"
  [[ $role == "$2" ]] && printf 'at%08x%08x%08x\n' "$timeline" "0x$high" "0x$low"
}

is_empty() { [[ $(look_up "members/member$1") == *'"role":"uninitialized"'* ]]; }

has_caught_up() {
  local name goal end
  name=$(leader) && [[ -n $name ]] && goal=$(log_end "${name#member}" primary) || return
  for _ in 1 2 3 4 5; do
    end=$(log_end "$1" replica) && [[ ! $end < $goal ]] && return
    sleep 0.2
  done
  return 1
}

# With nobody to catch up with, as after a power cut: prints who has every commit. Each commit is on
# two of the members that Patroni names in `sync`, so that is the furthest, even if one disk is old.
furthest() {
  local sync former n end best="" best_end=""
  [[ -z $(leader) ]] && sync=$(look_up sync) && [[ $sync =~ \"leader\":\"member(.) ]] || return
  former=${BASH_REMATCH[1]}
  for n in "$former" $(others "$former"); do
    if end=$(log_end "$n" replica); then
      [[ ! $end > $best_end ]] || best=$n best_end=$end
    elif ! is_empty "$n" && [[ $sync == *member$n* || $sync != *member*member* ]]; then
      return 1
    fi
  done
  [[ -n $best ]] || return
  # Patroni lets the former primary stand alone, and a replica only if it is the only one named.
  [[ $best == "$former" ]] || ask "0 1 2" txn <<TRANSACTION | grep -q SUCCESS || return
value("/cofit/ledger/sync") = "${sync//\"/\\\"}"
create("/cofit/ledger/leader") = "0"

put /cofit/ledger/sync "{\"leader\":\"member$former\",\"quorum\":0,\"sync_standby\":\"member$best\"}"


TRANSACTION
  echo "$best"
}

review_probation() {
  has_caught_up "$1" || [[ $(furthest) == "$1" ]] || return 0
  say "member $1 has every commit, and may vote and lead"
  write_patroni_config "$1" false
  kill -HUP "$(pid_of "patroni$1")"
}

## Starting

has_leader() { [[ -n $(leader) ]]; }

has_room() { (($(df --output=avail -m "$dir/member$1" | tail -1) > 200)); }

# Runs beside Patroni. It ends the probation, and sees to three things that would otherwise stay broken:
# etcd exits when its disk fills, Patroni exits if etcd loses its quorum just as it starts, and a
# replica waits for ever if the log that it needs is gone.
mend() {
  local log=$dir/logs/patroni$1.log size seen
  seen=$(stat -c %s "$log")
  while sleep 1 && pid_of "mender$1" >/dev/null; do
    if gone "etcd$1" && has_room "$1"; then (start_etcd "$1") || true; fi
    if gone "patroni$1"; then
      if has_room "$1" && ask "$1" get health >/dev/null; then (start_patroni "$1") || true; fi
    elif on_probation "$1"; then
      review_probation "$1" || true
    fi
    size=$(stat -c %s "$log") || continue
    if ((size > seen)) && grep -q 'could not receive data from WAL stream.*already been removed' \
      <(tail -c $((size - seen)) "$log"); then
      "${patroni}ctl" -c "$(any_config)" reinit --force --wait ledger "member$1" || true
      size=$(stat -c %s "$log")
    fi
    seen=$size
  done
}

start_patroni() {
  local n=$1 probation=true sync
  gone "patroni$n" || return 0
  retry 20 no_postgres "$n"
  retry 600 forget_lead "$n" || die "etcd has no quorum; start another member, then this one again"
  replay_log "$n" || retry 120 has_leader ||
    die "member $n cannot replay its log (see $dir/logs); empty $dir/member$n, and start it again"
  # A ledger that is still being founded has acknowledged nothing.
  if sync=$(look_up sync) && [[ -z $sync ]]; then probation=false; fi
  write_patroni_config "$n" "$probation"
  launch "patroni$n" "${as_owner[@]}" env -u PGPASSWORD HOME="$dir/run" "$patroni" "$dir/run/patroni$n.yml"
  touch "$dir/logs/patroni$n.log"
}

start_members() {
  local n
  mkdir -p "$dir"/{run,logs} && chmod 700 "$dir"/{run,logs}
  for n in "$@"; do
    halt KILL "mender$n"
    mkdir -p "$dir/member$n"
    ((EUID != 0)) || chown -Rf "$owner" "$dir"/{run,secrets,"member$n"} || true
    [[ ! -d $dir/member$n/postgres ]] || chmod 700 "$dir/member$n/postgres"
  done
  "${as_owner[@]}" test -w "$dir/run" || die "${owner-you} cannot reach $dir; choose another --dir"
  for n in "$@"; do start_etcd "$n"; done
  for n in "$@"; do
    start_patroni "$n"
    launch "mender$n" bash "$script" mend "$n" --dir "$dir"
  done
}

replicated() { [[ $(look_up sync) == *member?,member?* ]]; }
streaming() {
  (($(ask "0 1 2" get /cofit/ledger/members/ --prefix | grep -v nofailover | grep -c '"streaming"') == 2))
}

up() {
  local members=(0 1 2)
  if [[ -n $argument ]]; then
    members=("$argument")
    [[ -e $secrets/certificate.pem ]] ||
      die "run 'secrets --hosts $hosts --secrets FOLDER' once, copy FOLDER to each host, and pass --secrets"
  fi
  install_programs
  make_secrets
  mkdir -p "$dir"
  [[ $secrets -ef $dir/secrets ]] || cp -rT "$secrets" "$dir/secrets"
  chmod -R go= "$dir/secrets"
  if [[ ! -e $dir/settings ]]; then
    founding=true
    [[ -n $argument ]] || founding_all=true
  fi
  echo "$port $hosts" >"$dir/settings"
  start_members "${members[@]}"
  retry 600 replicated && retry 600 streaming || die "the members did not come up; see $dir/logs"
  url
}

## The command line

script=$(readlink -f "$0")
command=${1-} argument="" dir=/var/lib/cofit-ledger port="" hosts="" secrets=""
founding=false founding_all=false
shift || usage
while (($#)); do
  case $1 in
    --dir | --port | --hosts | --secrets) (($# > 1)) || usage; printf -v "${1#--}" %s "$2"; shift ;;
    -*) usage ;;
    *) argument=$1 ;;
  esac
  shift
done
dir=$(readlink -m "$dir")
secrets=${secrets:-$dir/secrets} certificate=$dir/secrets/certificate.pem key=$dir/secrets/key.pem
loopback=127.0.0.1,127.0.0.1,127.0.0.1
[[ ! -e $dir/settings ]] || read -r port hosts <"$dir/settings"
port=${port:-5440} hosts=${hosts:-$loopback}
IFS=, read -ra host <<<"$hosts"
((${#host[@]} == 3)) || die "--hosts takes three addresses"
if [[ $hosts == "$loopback" ]]; then listen=127.0.0.1; else listen=0.0.0.0; fi

case $command in
  start | stop | kill | mend) [[ $argument == [012] ]] || usage ;;
  up) [[ $argument == [012] || (-z $argument && $hosts == "$loopback") ]] || usage ;;
  pack) [[ -n $argument ]] || usage ;;
esac
case $command in
  start | mend | status | url | primary) [[ -e $dir/settings ]] || die "no ledger in $dir; run 'up', or pass --dir" ;;
esac
case $command in
  up) up ;;
  start) install_programs; start_members "$argument" ;;
  stop) stop_member TERM "$argument" ;;
  kill) stop_member KILL "$argument" ;;
  down)
    for n in 0 1 2; do { halt KILL "mender$n"; halt TERM "patroni$n"; } & done
    wait
    for n in 0 1 2; do stop_member KILL "$n"; done
    ;;
  url) url ;;
  primary) name=$(leader) && [[ -n $name ]] || die "there is no primary now"; echo "${name#member}" ;;
  status) install_programs; timeout 20 "${patroni}ctl" -c "$(any_config)" list ;;
  install) install_programs ;;
  secrets) make_secrets ;;
  pack) pack "$argument" ;;
  mend) find_programs; mend "$argument" ;;
  *) usage ;;
esac
