"""Checks that the test which journal/bugs names for each script exists. Run it in the root of commit a0b9edf3."""
import re,glob,os,subprocess,collections
files=subprocess.check_output(['git','ls-files'],text=True).split('\n')
tests={}
for f in files:
    if '/src/test/' in f and f.endswith('.java') or f.startswith('simulation/') and f.endswith('.java'): tests.setdefault(os.path.basename(f)[:-5],[]).append(f)
src={c:''.join(open(f).read() for f in fs) for c,fs in tests.items()}
alltext=''.join(src.values())
methods=set(re.findall(r'void (\w+)\(',alltext))
J={f:open(f).read() for f in files if f.startswith('journal/') and f.endswith('.md')}
listed=set(open('repro/regressions.txt').read().split())
out={}
for p in sorted(glob.glob('repro/*__*.py')):
    s=os.path.basename(p)[:-3]
    if s in listed or s.endswith('under_faults'): continue
    own='journal/bugs/'+s.split('__')[1].replace('_','-')+'.md'
    js=[f for f,t in J.items() if re.search(re.escape(s)+r'\b',t)]
    use=[own] if own in J else [f for f in js if '/bugs/' in f]
    ok=[];bad=[];cls=[]
    for f in use:
        t=J[f]
        if len(t)>4500 and f!=own: t='\n'.join(l for l in t.split('\n') if s in l)
        for x in re.findall(r'`([^`]+)`',t):
            m=re.fullmatch(r'(\w+(?:Test|IT|Properties))(?:\.(\w+))?',x)
            if m:
                c,me=m.groups()
                if me: (ok if me in methods else bad).append(x)
                else: (cls if c in src else bad).append(x)
            elif re.fullmatch(r'[a-z]+([A-Z][a-z0-9]*){4,}',x): (ok if x in methods else bad).append(x)
    out[s]=dict(use=use,js=js,ok=ok,bad=bad,cls=cls)
g=collections.defaultdict(list)
for s,v in out.items():
    g['missing' if v['bad'] else 'method' if v['ok'] else 'class' if v['cls'] else 'none'].append(s)
print({k:len(v) for k,v in g.items()})
for k in ('missing','none'):
    print('==',k)
    for s in g[k]: v=out[s]; print(s,'BAD',v['bad'],'OK',len(v['ok']),v['cls'],[x[8:] for x in v['use'] or v['js']] if k=='none' else '')
