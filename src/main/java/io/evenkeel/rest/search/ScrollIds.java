package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.evenkeel.search.CursorWeights;
import io.evenkeel.statistics.KeptNotes;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.HexFormat;

/**
 * Spells scroll ids so that they fit in a URL. The search of one that would not is left with the
 * keepers, and the id is then its digest, a dot and the place. Every method blocks.
 */
record ScrollIds(KeptNotes notes) {
  /** Leaves room for the rest of a request line. */
  private static final int LONGEST = 15 << 10;

  /** If no keeper takes a large search, the id has it all, and still works in a body. */
  String spell(ScrollId id) {
    String whole = id.encode();
    if (whole.length() <= LONGEST) {
      return whole;
    }
    byte[] search = id.next(0, null).encode().getBytes(US_ASCII);
    String key = digest(search);
    return notes.remember(key, search).join() == KeptNotes.Outcome.KEPT
        ? key + "." + id.place().encode()
        : whole;
  }

  ScrollId read(String text) {
    int dot = text.indexOf('.');
    ScrollId given = ScrollId.decode(text.substring(dot + 1));
    if (dot < 0) {
      return given;
    }
    byte[] search =
        notes
            .find(text.substring(0, dot))
            .join()
            .orElseThrow(
                () -> CursorWeights.lost("the large search of this scroll is no longer kept"));
    return ScrollId.decode(new String(search, US_ASCII)).next(given.total(), given.after());
  }

  private static String digest(byte[] search) {
    try {
      return HexFormat.of().formatHex(MessageDigest.getInstance("SHA-256").digest(search));
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException(e);
    }
  }
}
