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
  status        list the members, and say what is not ready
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
      patroni=$candidate python=$candidate-python
      [[ -e $python ]] || python=$(dirname "$(readlink -f "$candidate")")/python3
      [[ -e $python ]] || python=$(command -v python3)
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
  local folder=$1 site name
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
  cp "$installed"/bin/{patroni,patronictl} "$folder/scripts"
  cat >"$folder/bin/patroni-python" <<WRAPPER
#!/bin/sh
root=\$(dirname "\$(readlink -f "\$0")")/..
export LD_LIBRARY_PATH="\$root/lib" PYTHONHOME="\$root/usr" PYTHONPATH="\$root$site"
exec "\$root$python" "\$@"
WRAPPER
  for name in patroni patronictl; do
    cat >"$folder/bin/$name" <<WRAPPER
#!/bin/sh
bin=\$(dirname "\$(readlink -f "\$0")")
exec "\$bin/patroni-python" "\$bin/../scripts/$name" "\$@"
WRAPPER
  done
  chmod -R a+rX "$folder" && chmod a+x "$folder"/bin/patroni*
}

## Addresses and secrets

postgres_at() { echo "${host[$1]}:$((port + $1))"; }
api_at() { echo "${host[$1]}:$((port + 3 + $1))"; }
etcd_at() { echo "https://${host[$1]}:$((port + 6 + $1))"; }
peer_at() { echo "https://${host[$1]}:$((port + 9 + $1))"; }
others() { echo $((($1 + 1) % 3)) $((($1 + 2) % 3)); }

# A replica is tied to its primary by address, so on one machine each member has one of its own.
own_address() { if [[ $hosts == "$loopback" ]]; then echo "127.0.0.$((2 + $1))"; else echo "${host[$1]}"; fi; }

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

# launch NAME COMMAND...: the start time tells the process from a later one with its pid. The command
# runs only once it is on record, so that none is left that `stop` does not know of.
launch() {
  local tries
  (
    for ((tries = 0; tries < 500; tries++)); do
      read -r pid _ <"$dir/run/$1.pid" && [[ $pid == "$BASHPID" ]] && cd / && exec setsid "${@:2}" 2>&1
      sleep 0.02
    done 2>/dev/null
  ) >>"$dir/logs/$1.log" 2>&1 </dev/null 9>&- &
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
  kill "-$1" -- "-$pid" 2>/dev/null || kill "-$1" "$pid" 2>/dev/null || true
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
  halt KILL "guard$2"
  halt "$1" "patroni$2"
  retry 20 no_postgres "$2"
  halt KILL "etcd$2"
}

## etcd

# ask "MEMBERS" ETCDCTL-ARGUMENTS...
ask() {
  local endpoints="" n
  for n in $1; do endpoints+=,$(etcd_at "$n"); done
  ETCDCTL_API=3 timeout --foreground 10 \
    etcdctl --endpoints "${endpoints#,}" --dial-timeout 2s --command-timeout 4s \
    --cacert "$certificate" --cert "$certificate" --key "$key" "${@:2}" 2>/dev/null
}

quorum_without() {
  local other
  for other in $(others "$1"); do ask "$other" get health >/dev/null || return; done
}

look_up() { ask "0 1 2" get "/cofit/ledger/$1" --print-value-only; }

rejoin() {
  local members id
  members=$(ask "$(others "$1")" member list) || return
  id=$(grep -F "$(peer_at "$1")" <<<"$members" | cut -d, -f1)
  [[ -z $id ]] || ask "$(others "$1")" member remove "$id" >/dev/null || return
  ask "$(others "$1")" member add "member$1" --peer-urls "$(peer_at "$1")" >/dev/null
}

# etcd holds nothing that a commit depends on, but it may crash if a member returns on an old disk.
# So whenever the other two can do without this member, it joins afresh and copies their few kilobytes.
start_etcd() {
  local n=$1 state=new data=$dir/member$1/etcd
  if quorum_without "$n"; then
    rejoin "$n" || return
    rm -rf "$data"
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

# The guard decides who has every commit, so Patroni must rule nobody out by lag or by timeline.
shared_settings='{"ttl": 20, "loop_wait": 1, "retry_timeout": 9, "primary_start_timeout": 0,
    "maximum_lag_on_failover": 1099511627776, "postgresql": {"parameters":
    {"max_connections": 200, "wal_keep_size": "256MB", "max_slot_wal_keep_size": "8GB"}}}'

# replace_file PATH: writes standard input to PATH, which a running member may be reading.
replace_file() {
  cat >"$1.$$" && chmod 700 "$1.$$" && { ((EUID != 0)) || chown "$owner" "$1.$$"; } && mv "$1.$$" "$1"
}

write_settings() {
  local n=$1 admin file m guard=$dir/run/guard$1 addresses=$listen
  admin=$(<"$dir/secrets/admin")
  [[ $hosts != "$loopback" ]] || addresses+=,$(own_address "$n")
  # PostgreSQL's user may be unable to read this script's folder.
  mkdir -p "$dir/run/ledger_guard" && chmod 755 "$dir/run/ledger_guard"
  for file in "${script%/*}"/ledger_guard/*.py; do replace_file "$dir/run/ledger_guard/${file##*/}" <"$file"; done
  replace_file "$guard" <<SCRIPT
#!/bin/sh
cd / && HOME="$dir/run" exec "$python" -B "$dir/run/ledger_guard" "$dir/run/patroni$n.yml" "\$@"
SCRIPT
  replace_file "$dir/run/create.sh" <<SCRIPT
#!/bin/sh
"$postgres_bin/psql" -v ON_ERROR_STOP=1 "\$1" <<SQL
CREATE ROLE cofit LOGIN PASSWORD '$(<"$dir/secrets/cofit")';
CREATE DATABASE cofit OWNER cofit;
SQL
SCRIPT
  replace_file "$dir/run/patroni$n.yml" <<YAML
namespace: /cofit
scope: ledger
name: member$n
restapi:
  listen: $listen:$((port + 3 + n))
  connect_address: $(api_at "$n")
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
cofit:
  members:
$(for m in 0 1 2; do
    echo "    member$m: {host: $(own_address "$m"), port: $((port + m)), api: 'https://$(api_at "$m")'}"
  done)
bootstrap:
  initdb: [data-checksums, encoding: UTF8, locale: C]
  post_bootstrap: $dir/run/create.sh
  dcs: $shared_settings
postgresql:
  listen: $addresses:$((port + n))
  connect_address: $(postgres_at "$n")
  data_dir: $dir/member$n/postgres
  bin_dir: $postgres_bin
  pgpass: $dir/run/pgpass$n
  bin_name: {initdb: $guard, postgres: $guard, pg_ctl: $guard}
  pre_promote: $guard elect
  create_replica_methods: [guard]
  guard: {command: $guard copy, no_params: true, keep_data: true}
  use_pg_rewind: false
  remove_data_directory_on_rewind_failure: false
  remove_data_directory_on_diverged_timelines: false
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
}

any_config() { find "$dir/run" -name 'patroni?.yml' -print -quit; }
ask_guard() { "$(find "$dir/run" -name 'guard?' -print -quit)" "$@"; }

## Starting

# Earlier releases let Patroni choose the replicas that a commit waits for. Their members obey the
# shared settings, and no member of this release starts under theirs.
upgrade_shared_settings() {
  local config running
  config=$(look_up config) || return
  [[ $config == *synchronous_mode* ]] || return 0
  running=$(ask "0 1 2" get /cofit/ledger/members/ --prefix --keys-only) || return
  [[ -z $running ]] || { say "waiting for the members of an earlier release to end; run 'down' on them"; return 1; }
  # Should one of them be started again, its commits still wait for a replica.
  local waits='"synchronous_standby_names": "ANY 1 (member0,member1,member2)", "max_connections"'
  ask "0 1 2" put /cofit/ledger/config "${shared_settings/'"max_connections"'/$waits}" >/dev/null
}

# runs_earlier_release N
runs_earlier_release() {
  timeout 3 bash -c ": </dev/tcp/${host[$1]}/$((port + 3 + $1))" 2>/dev/null &&
    [[ $(look_up config) == *synchronous_mode* ]]
}

start_patroni() {
  local n=$1
  retry 20 no_postgres "$n"
  upgrade_shared_settings || return
  launch "patroni$n" "${as_owner[@]}" env -u PGPASSWORD HOME="$dir/run" \
    "$dir/run/guard$n" run "$patroni" "$dir/run/patroni$n.yml"
}

# Starts the member's programs, and keeps them running. Nothing else starts them. etcd exits when its
# disk fills, and Patroni exits if etcd loses its quorum just as it starts.
mend() {
  local n=$1 etcd_seen=$SECONDS patroni_seen=$SECONDS entry
  set +e
  while [[ $(pid_of "mender$n") == "$$" ]]; do
    if gone "guard$n"; then launch "guard$n" "${as_owner[@]}" "$dir/run/guard$n" watch; fi
    if gone "etcd$n"; then start_etcd "$n"; fi
    if entry=$(ask "$n" get "/cofit/ledger/members/member$n"); then
      etcd_seen=$SECONDS
      if [[ -n $entry ]]; then
        patroni_seen=$SECONDS
      elif ((SECONDS - patroni_seen > 30)); then
        say "Patroni has not reported to etcd for 30 s, and is restarted"
        halt KILL "patroni$n"
      fi
      if gone "patroni$n"; then start_patroni "$n"; patroni_seen=$SECONDS; fi
    else
      patroni_seen=$SECONDS
      # Old or empty disks can leave etcd's members unable to agree. They then all come to this.
      if ((SECONDS - etcd_seen > 40)); then
        say "etcd has had no quorum for 40 s, and starts afresh; are the other members up, and is there room on the disk?"
        halt KILL "etcd$n"
        rm -rf "$dir/member$n/etcd"
        etcd_seen=$SECONDS
      fi
    fi
    sleep 1
  done
}

# Members talk to each other directly, and etcd and etcdctl refuse a variable that repeats an option.
# The one that lets etcd run on other processors repeats none. Patroni's variables override its file.
clear_environment() {
  local name
  for name in {http,https,all}_proxy {HTTP,HTTPS,ALL}_PROXY "${!ETCD_@}" "${!ETCDCTL_@}" "${!PATRONI_@}"; do
    [[ $name == ETCD_UNSUPPORTED_ARCH ]] || unset "$name"
  done
}

# Leaves a member that already runs alone.
start_member() (
  local n=$1 other
  clear_environment
  mkdir -p "$dir"/{run,logs} && chmod 700 "$dir"/{run,logs}
  exec 9>>"$dir/run/start$n.lock"
  flock 9
  gone "mender$n" || [[ ! -e $dir/run/guard$n ]] || return 0
  gone "mender$n" || die "member $n still runs under an earlier release; run 'down' on all three, then start them"
  [[ -e $dir/run/guard$n ]] || for other in $(others "$n"); do
    ! runs_earlier_release "$other" ||
      die "member $other still runs under an earlier release; run 'down' on all three, then start them"
  done
  mkdir -p "$dir/member$n"
  ((EUID != 0)) || chown -Rf "$owner" "$dir"/{run,secrets,"member$n"} || true
  [[ ! -d $dir/member$n/postgres ]] || chmod 700 "$dir/member$n/postgres"
  "${as_owner[@]}" test -w "$dir/run" || die "${owner-you} cannot reach $dir; choose another --dir"
  write_settings "$n"
  launch "mender$n" bash "$script" mend "$n" --dir "$dir"
)

is_ready() { ask_guard status >/dev/null; }

up() {
  local n members=(0 1 2)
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
  [[ -e $dir/settings ]] || echo "$port $hosts" >"$dir/settings"
  for n in "${members[@]}"; do start_member "$n"; done
  retry 600 is_ready || die "the members did not come up; see $dir/logs. $(ask_guard status)"
  url
}

## The command line

script=$(readlink -f "$0")
command=${1-} argument="" dir=/var/lib/cofit-ledger port="" hosts="" secrets=""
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
[[ $hosts == "$loopback" || $(printf '%s\n' "${host[@]}" | sort -u | wc -l) == 3 ]] ||
  die "--hosts takes three different addresses"
if [[ $hosts == "$loopback" ]]; then listen=127.0.0.1; else listen=0.0.0.0; fi

case $command in
  start | stop | kill | mend) [[ $argument == [012] ]] || usage ;;
  up) [[ $argument == [012] || (-z $argument && $hosts == "$loopback") ]] || usage ;;
  pack) [[ -n $argument ]] || usage ;;
esac
case $command in
  start | mend | status | url | primary) [[ -e $dir/settings ]] || die "no ledger in $dir; run 'up', or pass --dir" ;;
  stop | kill | down) [[ -e $dir/settings || -d $dir/run ]] || die "no ledger in $dir, so nothing was stopped; pass --dir" ;;
esac
if [[ ($command == stop || $command == kill) && $hosts != "$loopback" && ! -e $dir/member$argument ]]; then
  compgen -G "$dir/run/*$argument.*" >/dev/null ||
    die "member $argument is not in $dir, so nothing was stopped; run this on ${host[argument]}"
fi
case $command in
  up) up ;;
  start) install_programs; start_member "$argument" ;;
  stop) stop_member TERM "$argument" ;;
  kill) stop_member KILL "$argument" ;;
  down)
    for n in 0 1 2; do { halt KILL "mender$n"; halt KILL "guard$n"; halt TERM "patroni$n"; } & done
    wait
    for n in 0 1 2; do stop_member KILL "$n"; done
    ;;
  url) url ;;
  primary) name=$(ask_guard primary); echo "${name#member}" ;;
  status) install_programs; timeout 20 "${patroni}ctl" -c "$(any_config)" list || true; ask_guard status ;;
  install) install_programs ;;
  secrets) make_secrets ;;
  pack) pack "$argument" ;;
  mend) find_programs; mend "$argument" ;;
  *) usage ;;
esac
