package io.evenkeel.rest.search;

import static java.nio.charset.StandardCharsets.US_ASCII;

import io.evenkeel.map.Checkpoint;
import io.evenkeel.search.CursorWeights;
import io.evenkeel.statistics.KeptNotes;
import io.evenkeel.wire.Codec;
import io.evenkeel.wire.MalformedException;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.Base64;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Spells scroll ids so that they fit in a URL. The search of one that would not is left with the
 * keepers, and the id is then its digest, a dot and the place. Every method blocks.
 */
record ScrollIds(KeptNotes notes) {
  /** Leaves room for the rest of a request line. */
  private static final int LONGEST = 15 << 10;

  private static final int MOST_BYTES_OF_A_START = 6 << 10;
  private static final Codec<Checkpoint> STARTS = Codec.of(Checkpoint.class);

  /** If no keeper takes a large search, the id has it all, and still works in a body. */
  String spell(ScrollId id) {
    String whole = id.encode();
    if (whole.length() <= LONGEST) {
      return whole;
    }
    String key = keep(id.next(0, null).encode().getBytes(US_ASCII));
    return key == null ? whole : key + "." + id.place().encode();
  }

  /** A large cluster's is left with the keepers, and is then a dot and its key. */
  String spell(Checkpoint start) {
    byte[] bytes = STARTS.encode(start);
    String key = bytes.length > MOST_BYTES_OF_A_START ? keep(bytes) : null;
    return key == null ? Base64.getEncoder().encodeToString(bytes) : "." + key;
  }

  Checkpoint readStart(String text) {
    try {
      return STARTS.decode(
          text.startsWith(".") ? kept(text.substring(1)) : Base64.getDecoder().decode(text));
    } catch (IllegalArgumentException | MalformedException _) {
      throw ScrollId.unreadable();
    }
  }

  /** Leaves a part of a scroll with the keepers. Returns its key, or null if none took it. */
  private @Nullable String keep(byte[] part) {
    String key = digest(part);
    return notes.remember(key, part).join() == KeptNotes.Outcome.KEPT ? key : null;
  }

  /** Reads a part, and reminds the keepers of it. Throws a 404 if it is lost. */
  private byte[] kept(String key) {
    byte[] part =
        notes
            .find(key)
            .join()
            .orElseThrow(
                () -> CursorWeights.lost("what did not fit in this scroll's id is no longer kept"));
    notes.remember(key, part).join();
    return part;
  }

  /** The part of an id that has at least its {@link ScrollId#place}. */
  static ScrollId place(String text) {
    return ScrollId.decode(text.substring(text.indexOf('.') + 1));
  }

  ScrollId read(String text) {
    int dot = text.indexOf('.');
    ScrollId given = place(text);
    if (dot < 0) {
      return given;
    }
    byte[] search = kept(text.substring(0, dot));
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
