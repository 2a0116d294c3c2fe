package io.evenkeel.store;

import java.util.List;

/**
 * An entry as it is sent and held until it is applied, with what is not worth storing.
 *
 * @param analyses each edit's {@link Change#analysis}, or none at all
 */
public record LiveEntry(Entry entry, List<byte[]> analyses) {
  public static LiveEntry unanalysed(Entry entry) {
    return new LiveEntry(entry, List.of());
  }

  byte[] analysis(int edit) {
    return analyses.isEmpty() ? Change.UNANALYSED : analyses.get(edit);
  }

  /** Roughly its encoded size. */
  public long bytes() {
    long bytes = entry.bytes();
    for (byte[] analysis : analyses) {
      bytes += analysis.length;
    }
    return bytes;
  }
}
