import sys,subprocess,json,os,re,glob,shutil,collections as C
def run(v,perf):
    env=dict(os.environ,K_LOG='1',**{'K_'+k.split('=')[0]:k.split('=')[1] for k in v.split(',') if '=' in k})
    prog='../start/target/release/deltrie' if v=='old' else '../candidate/target/release/deltrie'
    os.makedirs('d',exist_ok=True)
    p=subprocess.Popen(f"{prog} bench larchmont --nodes 4 --copies 2 --cores 0-3 --load-cores 8-23 --parcels-per-worker 10M --phases standard:15@max --check-every-s 0 --dir d --keep --json r.json".split(),stderr=subprocess.PIPE,stdout=subprocess.PIPE,text=True,env=env)
    for l in p.stderr:
        if ': 0 s,' in l and 'updates/s' in l and perf: subprocess.Popen("taskset -c 28 perf record -q -N -e cpu-clock -F 499 -C 0-3 -o p.data -- sleep 14".split())
    out=p.stdout.read(); p.wait()
    r=json.load(open('r.json')); ph=r['phases'][0]; busy=sum(n['busy_cores'] for n in ph['nodes']); t=r['timeline'][:15]
    print(v,f"{ph['acknowledged_per_s']/1e6:.2f}M busy {busy:.2f} ns {busy*1e9/ph['acknowledged_per_s']:.0f} mem {sum(n['peak_resident_bytes'] for n in r['nodes_at_end'])>>20}",out.split()[-1],''.join('%x'%min(15,round(s['acknowledged_updates']/1e6)) for s in t))
    T=[json.loads(m) for f in glob.glob('d/*/node-*.log') for m in re.findall(r'TICK (\[[\d, \[]*\]\])',open(f).read())]
    T=[x[1:7]+x[7] for x in T if t[1]['at']*1000<=x[0]<t[-1]['at']*1000]
    if T: print(' n',len(T)//4,*(f"{k} {sum(c)/len(c)*(100 if k=='bl' else 1):.0f}" for k,c in zip('upd bl cpu comp vote commit noTick s0 s1'.split(),zip(*T))))
    shutil.rmtree('d')
    if perf:
        L=subprocess.run("perf script -i p.data -F comm,ip,sym".split(),capture_output=True,text=True).stdout.splitlines()
        for f,n in((lambda l:l.split()[0][:7],5),(lambda l:re.sub(r'::\w*_version\b|::<.*|[<>]','',l).split()[-1].split('::')[-1][:18],42)):
            print(' '.join(f"{k} {c*100/len(L):.1f}" for k,c in C.Counter(map(f,L)).most_common(n)))
plan=[l.split() for l in sys.argv[1].split(';')]
n=len(glob.glob('../turn*')); open(f'../turn{n}','w')
for v in plan[n%len(plan)]:
    try: run(v.rstrip('+'),v.endswith('+') and shutil.which('perf'))
    except Exception as e: print(v,repr(e))
