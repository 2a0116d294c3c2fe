package io.evenkeel.placement;

import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.IndexInfo;
import io.evenkeel.map.MapSource;
import io.evenkeel.store.Change;
import io.evenkeel.store.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives each group that this server leads its turn to plan moves. Thread-safe. */
final class MoveDriver {
  private static final Logger LOG = LoggerFactory.getLogger(MoveDriver.class);
  private static final Duration PERIOD = Duration.ofSeconds(1);

  private final MapSource maps;
  private final Loads loads;
  private final Gate gate;
  private final LedGroup.Tools tools;
  private final Map<Integer, LedGroup> led = new ConcurrentHashMap<>();
  private Handovers handovers = Handovers.NONE;
  private long handoversVersion;

  MoveDriver(MapSource maps, Loads loads, Gate gate, LedGroup.Tools tools) {
    this.maps = maps;
    this.loads = loads;
    this.gate = gate;
    this.tools = tools;
  }

  void start() {
    tools.loop().every(PERIOD, this::step);
  }

  /** Sets the groups that the map says this server leads. */
  void lead(List<Integer> groups) {
    led.keySet().retainAll(groups);
    groups.forEach(group -> led.computeIfAbsent(group, _ -> new LedGroup(group, tools, loads)));
  }

  void applied(int group, List<Change> changes) {
    LedGroup ledGroup = led.get(group);
    if (ledGroup != null && tools.levels()) {
      ledGroup.recent.note(changes);
    }
  }

  void reset(int group) {
    LedGroup ledGroup = led.get(group);
    if (ledGroup != null) {
      ledGroup.recent.clear();
    }
  }

  long moved() {
    return led.keySet().stream().mapToLong(tools.mover()::moved).sum();
  }

  private void step() {
    ClusterMap map = maps.current();
    IndexInfo index = map.index();
    if (index == null) {
      return;
    }
    if (map.version() != handoversVersion) {
      handovers = Handovers.in(map);
      handoversVersion = map.version();
      gate.heed(handovers);
    }
    try {
      led.values().forEach(group -> group.step(map, index, handovers));
    } catch (StoreException failure) {
      LOG.warn("Could not read listings to move; trying again", failure);
    }
  }
}
