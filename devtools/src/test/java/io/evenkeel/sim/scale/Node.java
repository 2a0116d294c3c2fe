package io.evenkeel.sim.scale;

import io.evenkeel.runtime.Loop;
import io.evenkeel.runtime.Threads;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.DoubleSupplier;

/** The threads of one simulated process. */
final class Node implements Threads {
  final Machine machine;
  final Map<String, Pool> pools = new TreeMap<>();
  private final int cores;
  private final SplittableRandom random;

  /** It is told that it has so many cores, and its threads may run on any of the machine's. */
  Node(Machine machine, int cores, SplittableRandom random) {
    this.machine = machine;
    this.cores = cores;
    this.random = random;
  }

  @Override
  public Loop loop(String name) {
    return new PoolLoop(machine.scheduler, pool(name, 1), random.split());
  }

  @Override
  public Pool pool(String name, int most) {
    return add(name, new Pool(machine, most, Pool.USUAL));
  }

  @Override
  public Pool backgroundPool(String name, int most) {
    return add(name, new Pool(machine, most, Pool.BACKGROUND));
  }

  private Pool add(String name, Pool pool) {
    if (pools.putIfAbsent(name, pool) != null) {
      throw new IllegalStateException("two sets of threads are named " + name);
    }
    return pool;
  }

  @Override
  public int cores() {
    return cores;
  }

  @Override
  public DoubleSupplier idlePart() {
    return machine.idlePart();
  }

  @Override
  public Threads separate() {
    return this;
  }

  @Override
  public void close() {
    throw new UnsupportedOperationException("no process ends in this simulator");
  }
}
