package io.evenkeel.wire;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;

/** The 64-bit hash of ids and words: XXH3 of their UTF-8 bytes. Stored keys depend on it. */
public final class Hashes {
  private static final Hasher64 HASHER = Hashing.xxh3_64();

  private Hashes() {}

  public static long of(String text) {
    return HASHER.hashBytesToLong(text.getBytes(UTF_8));
  }

  public static long of(byte[] bytes, int offset, int length) {
    return HASHER.hashBytesToLong(bytes, offset, length);
  }

  /**
   * Orders listings that tie on everything else: the lower signed value comes first.
   *
   * <p>The id's own hash must never do that, because it also picks the listing's group. A page of
   * ties would then come from one group, and whoever edited that page would put a word on three
   * servers, from which no move could take it.
   *
   * @param idHash {@link #of} the listing's id
   */
  public static long tieBreak(long idHash) {
    return HASHER.hashLongToLong(idHash);
  }
}
