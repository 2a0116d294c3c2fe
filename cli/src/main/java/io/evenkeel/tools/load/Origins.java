package io.evenkeel.tools.load;

import com.carrotsearch.hppc.LongLongHashMap;
import io.evenkeel.wire.Hashes;

/**
 * The {@linkplain FileRow.Listing#origin origin} of the first hit with each id. In OpenSearch, hits
 * of different origins are different listings, and here an id can name only one.
 */
final class Origins {
  private final LongLongHashMap byId = new LongLongHashMap();

  /** Gives the id to that origin, unless another has it. */
  boolean claim(String id, String origin) {
    long key = Hashes.of(id);
    long own = Hashes.of(origin);
    return byId.putIfAbsent(key, own) || byId.get(key) == own;
  }
}
