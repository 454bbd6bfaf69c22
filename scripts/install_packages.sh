#!/bin/bash
# Usage: install_packages.sh GROUP...
# Installs the missing Debian packages that are listed in packages/GROUP.txt and GROUP.ARCHITECTURE.txt.
# Uses sudo unless run as root.
set -euo pipefail

missing=()
for group in "$@"; do
  list_prefix=$(dirname "$0")/packages/$group
  mapfile -t packages <"$list_prefix.txt"
  architecture_list=$list_prefix.$(dpkg --print-architecture).txt
  [[ ! -f $architecture_list ]] || mapfile -t -O "${#packages[@]}" packages <"$architecture_list"
  installed=$(dpkg-query --show --showformat='${db:Status-Status} ${Package}\n' "${packages[@]}" 2>/dev/null || true)
  for package in "${packages[@]}"; do
    grep --quiet --line-regexp --fixed-strings "installed $package" <<<"$installed" || missing+=("$package")
  done
done
((${#missing[@]} > 0)) || exit 0

echo "Installing Debian packages: ${missing[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get --quiet=2 --option DPkg::Lock::Timeout=300)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing[@]}" >/dev/null
