"""Prints the 250 ms intervals after the fault that have the most late requests."""
import calendar, collections, glob, re, sys, time
for directory in sys.argv[1:]:
    log = open(directory + '.log').read()
    rows = [line.rstrip() for path in glob.glob(directory + ('.trace' if 'shm' in directory else '') + '/*') for line in open(path)]
    get = lambda line, key: float(m[1]) if (m := re.search(' ' + key + r'=([\d.]+)', line)) else 0
    clock = re.search(r'(\d\d):(\d\d):(\d\d) \S+ s: (kill|pause)', log)
    fault = (get(rows[0], 't') // 86400000) * 86400000 + (int(clock[1]) * 3600 + int(clock[2]) * 60 + int(clock[3])) * 1000
    bins = collections.defaultdict(lambda: collections.defaultdict(list))
    for line in rows:
        if -2000 < (t := get(line, 't') - fault) < 16000: bins[int(t // 250)][line.split()[0]].append(line)
    text = f"{re.search(r'attainment=.*?healthy_after_s=[^ ]*', log)[0]} late={sum(len(b['LATE']) for b in bins.values())} epochs={sum(len(b['EPOCH']) for b in bins.values())} stalls={sum(len(b['STALL']) for b in bins.values())}\n"
    top = sorted(bins, key=lambda k: -len(bins[k]['LATE']))[:4]
    for k in sorted(top):
        b = bins[k]
        causes = collections.Counter(max(re.findall(r' _(\w+)=([\d.]+)', l) or [('?', 0)], key=lambda x: float(x[1]))[0][:4] for l in b['LATE'])
        phases = ' '.join(f"{key[:3]}={v[len(v) // 2]:.0f}/{v[-1]:.0f}" for key in ('drain', 'failed', 'fence', 'settle') if (v := sorted(get(l, key) for l in b['EPOCH'] if f' {key}=' in l)))
        text += f"{k / 4} {dict(causes)} ep={len(b['EPOCH'])} {phases} st={len(b['STALL'])}/{max([get(l, 'late') for l in b['STALL']] + [0]):.0f}\n".replace("'", '').replace(': ', ':')
    late = sorted(bins[top[0]]['LATE'], key=lambda l: get(l, 'lat'))
    for line in late[len(late) // 2::max(1, len(late) // 5)]:
        text += re.sub(r' (t|rate|bud|paced|sh|late|gateway|failover|budget|link)=\S+|\.\d', '', line[5:])[:170] + '\n'
    print(text[:990])
