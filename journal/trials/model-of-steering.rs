// A fluid model of the main job's long pulls on 192 senders. Arguments are NAME=NUMBER.
// Build it with `rustc -O`. ../steering-to-holders.md has the results. The steering that was chosen is
// `cap=215 miss=0.05 seg=1 rank=0.03 holders=5 homes=3 random=3 disk=0.65 weight=1.5`.
use std::collections::HashMap;
const U: f64 = 0.5;
const G: usize = 192;
const D: usize = 227;
struct R(u64);
fn mix(mut z: u64) -> u64 {
    z = (z ^ (z >> 30)).wrapping_mul(0xbf58476d1ce4e5b9);
    z = (z ^ (z >> 27)).wrapping_mul(0x94d049bb133111eb);
    z ^ (z >> 31)
}
impl R {
    fn n(&mut self) -> u64 {
        self.0 = self.0.wrapping_add(0x9e3779b97f4a7c15);
        mix(self.0)
    }
    fn f(&mut self) -> f64 {
        (self.n() >> 11) as f64 / (1u64 << 53) as f64
    }
    fn b(&mut self, n: usize) -> usize {
        self.n() as usize % n
    }
}
#[derive(Default)]
struct Cache {
    has: HashMap<u32, ()>,
    pop: HashMap<u32, f32>,
}
struct Flow {
    pull: usize,
    g: usize,
    units: Vec<u32>,
    at: usize,
    left: f64,
    src: Option<(usize, bool)>,
    cached: bool,
    start: f64,
    brief: bool,
}
struct Pull {
    t: f64,
    repo: usize,
    v: usize,
    lo: usize,
    hi: usize,
    kind: u8,
    next: usize,
    open: usize,
    end: f64,
}
fn main() {
    let a: HashMap<String, f64> = std::env::args()
        .skip(1)
        .map(|s| {
            let (k, v) = s.split_once('=').unwrap();
            (k.into(), v.parse().unwrap())
        })
        .collect();
    let o = |k: &str, d: f64| *a.get(k).unwrap_or(&d);
    let mut r = R(o("seed", 1.) as u64);
    let (mut hold, mut files): (Vec<[usize; 3]>, Vec<Vec<Vec<u32>>>) = (vec![], vec![]);
    let triple = |r: &mut R| {
        let k = r.n() % (3 * D as u64);
        [(k / 3) as usize, mix(k) as usize % D, mix(k + 9999) as usize % D]
    };
    for n in 0..700 {
        let size = (200f64.powf((0.7 + n as f64 * 0.61803398875).fract()) / U).ceil() as usize;
        let (changed, own) = (size * (10 + r.b(31)) / 100, triple(&mut r));
        let mut vs: Vec<Vec<u32>> = vec![];
        let mut cur = vec![0u32; size];
        for v in 0..3 + r.b(8) {
            let mut new: Vec<usize> = if v == 0 {
                (0..size).collect()
            } else if n % 3 == 0 {
                (size - changed..size).collect()
            } else {
                let edits = (changed / (2 + r.b(5))).max(1);
                let (z, e) = (size / edits, changed / edits);
                (0..edits)
                    .flat_map(|i| {
                        let s = i * z + r.b(z - e + 1);
                        s..s + e
                    })
                    .collect()
            };
            new.truncate(size);
            for pack in new.chunks((o("pack", 64.) / U) as usize) {
                let t = if o("affinity", 0.) > 0. { own } else { triple(&mut r) };
                for &i in pack {
                    cur[i] = hold.len() as u32;
                    hold.push(t);
                }
            }
            vs.push(cur.clone());
        }
        files.push(vs);
    }
    let room = (hold.len() as f64 * 0.25 / 204. * 0.85 * 0.85 * o("cache", 1.)) as usize;
    let cap: Vec<f64> = (0..D).map(|_| o("cap", 290.) * (0.65 + 0.7 * r.f())).collect();
    let h: f64 = (1..=700).map(|i| 1. / i as f64).sum();
    let (mut pulls, mut total) = (vec![], 0.);
    while total < o("gbps", 125.) * 125. * 20. {
        let (mut x, mut repo) = (r.f() * h, 0);
        while repo < 699 {
            x -= 1. / (repo + 1) as f64;
            if x < 0. {
                break;
            }
            repo += 1
        }
        let hot = o("hot", 0.) > 0. && r.b(2) == 0;
        if hot {
            repo = 0
        }
        let n = files[repo].len();
        let v = if hot { n - 1 } else { r.b(2 * n).min(n - 1) };
        let size = files[repo][v].len();
        if r.b(2) == 0 || size < 16 {
            total += 1.5;
            continue;
        }
        total += size as f64 * U;
        let kind = [0, 0, 0, 0, 1, 1, 1, 2][r.b(8)];
        pulls.push(Pull {
            t: r.f() * 20.,
            repo,
            v,
            lo: 0,
            hi: size,
            kind,
            next: 0,
            open: 0,
            end: 0.,
        });
    }
    pulls.sort_by(|a, b| a.t.total_cmp(&b.t));
    let mut caches: Vec<Cache> = (0..G).map(|_| Cache::default()).collect();
    let (mut flows, mut t, mut first, dt): (Vec<Flow>, f64, usize, f64) = (vec![], 0., 0, 0.002);
    let (mut busy, mut count, mut live) = (vec![0f64; D], vec![0f64; G], vec![]);
    let (mut remote, mut local, mut served, mut probes, mut rounds) = (0., 0., 0., 0., 0.);
    let mut on_disk = vec![0f64; D];
    let (weight, holders, diskw, seg, miss, homes, rnd, keep_local, rank) = (
        o("weight", 1.),
        o("holders", 0.) as usize,
        o("disk", 1.),
        o("seg", 0.),
        o("miss", 0.4),
        o("homes", 6.) as usize,
        o("random", 3.) as usize,
        o("keep", 1.),
        o("rank", 0.05),
    );
    let times = o("times", 0.);
    let segu = (o("segment", 16.) / U) as usize;
    let capm = o("cap", 290.);
    while t < 30. {
        while first < pulls.len() && pulls[first].t <= t {
            live.push(first);
            first += 1
        }
        for &p in &live {
            let pull = &mut pulls[p];
            while pull.next < pull.hi && pull.open < 4 {
                let (lo, hi) = (
                    pull.next,
                    if pull.kind == 0 { pull.hi } else { pull.hi.min(pull.next + segu) },
                );
                (pull.next, pull.open) = (hi, pull.open + 1);
                let units = files[pull.repo][pull.v][lo..hi].to_vec();
                let samples: Vec<u32> =
                    (0..12).map(|i| units[units.len() * (2 * i + 1) / 24]).collect();
                let key =
                    mix(pull.repo as u64 * 1000 + if seg > 0. { (lo / segu) as u64 } else { 0 });
                let mut all: Vec<usize> = (0..G).collect();
                all.sort_by_key(|g| mix(key ^ *g as u64));
                all.truncate(homes);
                let mut hs: Vec<(usize, usize)> = vec![];
                for s in &samples {
                    for &m in &hold[*s as usize] {
                        if m < G {
                            match hs.iter_mut().find(|x| x.0 == m) {
                                Some(x) => x.1 += 1,
                                None => hs.push((m, 1)),
                            }
                        }
                    }
                }
                hs.sort_by_key(|x| (12 - x.1.min(12), mix(key ^ x.0 as u64)));
                hs.truncate(holders);
                let mut c: Vec<usize> = hs.iter().map(|x| x.0).chain(all).collect();
                for _ in 0..rnd {
                    c.push(r.b(G))
                }
                let mut best = (f64::MAX, r.b(G));
                if pull.kind != 2 {
                    probes += c.len() as f64;
                    rounds += 1.;
                    for (place, &g) in c.iter().enumerate() {
                        if r.f() < miss {
                            continue;
                        }
                        let (mut near, mut own) = (0., 0.);
                        for s in &samples {
                            if caches[g].has.contains_key(s) {
                                near += 1.
                            } else if holders > 0 && hold[*s as usize].contains(&g) {
                                own += 1.
                            }
                        }
                        let (load, far) = (
                            count[g] / 2. + busy[g] + 2. * (capm / cap[g] - 1.) * 0.7,
                            1. - (near + own * diskw) / 12.,
                        );
                        let cost = load * (1. + times * far) + weight * far + rank * place as f64;
                        if cost < best.0 {
                            best = (cost, g)
                        }
                    }
                }
                let brief = hi - lo <= 34;
                count[best.1] += if brief { 0.5 } else { 1. };
                flows.push(Flow {
                    pull: p,
                    g: best.1,
                    units,
                    at: 0,
                    left: 0.,
                    src: None,
                    cached: false,
                    start: t + if lo < 4 * segu { 0.09 } else { 0.03 },
                    brief,
                });
            }
        }
        live.retain(|&p| pulls[p].next < pulls[p].hi);
        let mut n = vec![0f64; D];
        for f in flows.iter_mut().filter(|f| f.start <= t) {
            if f.left <= 0. {
                f.left += U;
                let u = f.units[f.at];
                let c = &mut caches[f.g];
                if let Some((m, true)) = f.src.take() {
                    on_disk[m] -= 1.
                }
                let before = *c.pop.get(&u).unwrap_or(&0.);
                c.pop.insert(u, before + 1.);
                served += U;
                f.cached = c.has.contains_key(&u);
                if !f.cached {
                    let hs = hold[u as usize];
                    let m = if hs.contains(&f.g) && on_disk[f.g] < 2. {
                        f.g
                    } else {
                        *hs.iter()
                            .min_by(|a, b| {
                                (on_disk[**a], mix(u as u64 / 4 + **a as u64 + f.pull as u64))
                                    .partial_cmp(&(
                                        on_disk[**b],
                                        mix(u as u64 / 4 + **b as u64 + f.pull as u64),
                                    ))
                                    .unwrap()
                            })
                            .unwrap()
                    };
                    f.src = Some(if on_disk[m] < 2. {
                        on_disk[m] += 1.;
                        (m, true)
                    } else {
                        remote += U * 0.4;
                        (mix(u as u64 / 2) as usize % G, false)
                    });
                    let own = f.src.unwrap().0 == f.g;
                    if own {
                        local += U
                    } else {
                        remote += U
                    }
                    if !own || keep_local > 0. {
                        if c.has.len() >= room {
                            let (&w, _) = c
                                .has
                                .iter()
                                .min_by(|a, b| {
                                    (c.pop[a.0], a.0).partial_cmp(&(c.pop[b.0], b.0)).unwrap()
                                })
                                .unwrap();
                            if c.pop[&w] <= before {
                                c.has.remove(&w);
                            }
                        }
                        if c.has.len() < room {
                            c.has.insert(u, ());
                        }
                    }
                }
            }
            n[f.g] += 1.;
            if let Some((m, _)) = f.src {
                if m != f.g {
                    n[m] += 0.5
                }
            }
        }
        let mut used = vec![0f64; D];
        for f in flows.iter_mut().filter(|f| f.start <= t) {
            let here = match f.src {
                None => 1.2,
                Some((m, _)) if m == f.g => 1.55,
                _ => 2.05,
            };
            let mut rate = (cap[f.g] / n[f.g] / here).min(200. / pulls[f.pull].open as f64);
            if let Some((m, disk)) = f.src {
                if m != f.g {
                    rate = rate.min(cap[m] / n[m] / 0.85)
                }
                if disk {
                    rate = rate.min(140. / on_disk[m])
                }
                if m != f.g {
                    used[m] += rate * 0.85
                }
            }
            used[f.g] += rate * here;
            f.left -= rate * dt;
            if f.left <= 0. {
                f.at += 1
            }
        }
        for m in 0..D {
            busy[m] += ((used[m] / cap[m]).min(1.) - busy[m]) * dt / 0.05
        }
        flows.retain(|f| {
            let done = f.at == f.units.len();
            if done {
                count[f.g] -= if f.brief { 0.5 } else { 1. };
                if let Some((m, true)) = f.src {
                    on_disk[m] -= 1.
                }
                pulls[f.pull].open -= 1;
                pulls[f.pull].end = t
            }
            !done
        });
        t += dt;
    }
    let on = |k: u8| {
        let v: Vec<_> = pulls.iter().filter(|p| p.kind == k).collect();
        100. * v
            .iter()
            .filter(|p| p.open == 0 && p.end - p.t < 0.1 + (p.hi - p.lo) as f64 * U / 62.5)
            .count() as f64
            / v.len() as f64
    };
    println!(
        "remote {:.2} local {:.2} on time: whole {:.0} xet {:.0} old {:.0} probes {:.1} | {}",
        remote / served,
        local / served,
        on(0),
        on(1),
        on(2),
        probes / rounds,
        std::env::args().skip(1).collect::<Vec<_>>().join(" ")
    );
}
