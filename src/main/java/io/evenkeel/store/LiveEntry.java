package io.evenkeel.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * An entry as it is sent and held until it is applied, with what is not worth storing.
 *
 * @param analyses each edit's {@link Change#analysis}, or none at all
 */
public record LiveEntry(Entry entry, List<byte[]> analyses, @Nullable Origin origin) {
  /**
   * When a request reached its router.
   *
   * @param routerNanos on that router's clock
   * @param ageNanos how long that was before the entry was made, at least
   */
  public record Stamp(long router, long routerNanos, long ageNanos) {}

  /**
   * The request that an entry was made for.
   *
   * @param settled the hashes of the ids that no request well before {@code settler} may write any
   *     more: that one was answered from them, or wrote the versions that the entry replaces
   */
  public record Origin(long indexId, Stamp request, List<Long> settled, Stamp settler) {}

  public static LiveEntry unanalysed(Entry entry) {
    return new LiveEntry(entry, List.of(), null);
  }

  byte[] analysis(int edit) {
    return analyses.isEmpty() ? Change.UNANALYSED : analyses.get(edit);
  }

  /** Roughly its encoded size. */
  public long bytes() {
    long bytes = entry.bytes() + (origin == null ? 0 : 8L * origin.settled.size());
    for (byte[] analysis : analyses) {
      bytes += analysis.length;
    }
    return bytes;
  }
}
