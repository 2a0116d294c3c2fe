package io.evenkeel.tools.simulate;

import io.evenkeel.config.ClusterConfig;
import io.evenkeel.map.ClusterMap;
import io.evenkeel.map.FirstAssignment;
import java.util.List;
import java.util.stream.IntStream;

/** A cluster's listings and counts. A loaded one is copied for each scenario to start from. */
record World(long seed, ClusterMap map, Texts texts, List<ModelListings> shelves, Counts counts) {
  private static final int GROUP_SIZE = 3;

  static World empty(int servers, long seed) {
    int groups = ClusterConfig.defaultGroups(servers);
    return new World(
        seed,
        FirstAssignment.example(servers, groups, GROUP_SIZE, seed),
        new Texts(seed),
        IntStream.range(0, groups).mapToObj(ModelListings::new).toList(),
        new Counts(servers));
  }

  World copy() {
    return new World(
        seed, map, texts, shelves.stream().map(ModelListings::copy).toList(), counts.copy());
  }

  int[] ranksOf(ModelListings shelf, int at) {
    return texts.ranks(shelf.number(at), shelf.kind(at));
  }
}
