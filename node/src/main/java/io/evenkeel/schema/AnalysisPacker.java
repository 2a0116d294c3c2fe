package io.evenkeel.schema;

import io.evenkeel.schema.analysis.TextLibraries;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Packs analyses for other nodes. A node takes only those that were made as it would make them, so
 * its search index and word counts never have two readings of a listing.
 *
 * @param stamp names this node's {@link TextLibraries} and its way of reading a source
 */
record AnalysisPacker(int stamp) {
  /** Marks a reading in which dotted keys are gathered, as they are not in 0.3.0. */
  private static final int GATHERS_KEYS = 1 << 31;

  static final AnalysisPacker OF_PROCESS = new AnalysisPacker(TextLibraries.STAMP | GATHERS_KEYS);

  /**
   * The stamp takes five bytes here. 0.3.0 writes four or none, and reads four, which are never its
   * own stamp since each has its top bit set.
   */
  private record Stamped(AnalysedListing analysed, int stamp) {}

  private static final Codec<Stamped> STAMPED = Codec.of(Stamped.class);
  private static final Codec<AnalysedListing> CODEC = Codec.of(AnalysedListing.class);

  /**
   * Gives no bytes if they would be several times the source's, as with n-grams. Each member then
   * analyses the source, and no message or queue holds much more than clients have sent.
   */
  byte[] pack(AnalysedListing analysed, int sourceBytes) {
    byte[] packed = STAMPED.encode(new Stamped(analysed, stamp));
    return packed.length > 3L * sourceBytes + 512 ? new byte[0] : packed;
  }

  /** Null if it was made otherwise. */
  @Nullable AnalysedListing unpack(byte[] packed) {
    var in = new ByteReader(packed);
    AnalysedListing analysed = CODEC.read(in);
    return in.remaining() > Integer.BYTES && in.readSignedInt() == stamp ? analysed : null;
  }
}
