package io.evenkeel.query;

import io.evenkeel.testing.TestCluster;
import java.util.List;

/** Loads a {@link Fixture} into real nodes. */
final class LoadedFixture {
  private LoadedFixture() {}

  /** The shared cluster, with the index {@code fixture} made of the files with that prefix. */
  static TestCluster of(String prefix) {
    TestCluster cluster = TestCluster.shared();
    cluster.send("PUT", "/fixture", Fixture.read(prefix + "index.json")).orThrow();
    List<String> listings = Fixture.listings(prefix);
    for (int id = 0; id < listings.size(); id++) {
      cluster.send("PUT", "/fixture/_doc/" + id, listings.get(id)).orThrow();
    }
    cluster.send("POST", "/fixture/_refresh", "").orThrow();
    return cluster;
  }
}
