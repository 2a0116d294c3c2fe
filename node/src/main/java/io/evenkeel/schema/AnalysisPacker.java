package io.evenkeel.schema;

import io.evenkeel.schema.analysis.AnalysisVersion;
import io.evenkeel.schema.analysis.TextLibraries;
import io.evenkeel.wire.ByteReader;
import io.evenkeel.wire.ByteWriter;
import io.evenkeel.wire.Codec;
import org.jspecify.annotations.Nullable;

/**
 * Packs analyses for other nodes. A node takes only those that were made under its own {@link
 * TextLibraries}, so its search index and word counts never have the terms of two.
 *
 * @param libraries this node's stamp, which follows what it packs
 */
record AnalysisPacker(int libraries) {
  static final AnalysisPacker OF_PROCESS = new AnalysisPacker(TextLibraries.STAMP);

  /** What an analysis without a stamp was made under. */
  static final int UNSTAMPED = TextLibraries.stamp(25, 10, 6, 1);

  private static final Codec<AnalysedListing> CODEC = Codec.of(AnalysedListing.class);

  /**
   * Gives no bytes if they would be several times the source's, as with n-grams. Each member then
   * analyses the source, and no message or queue holds much more than clients have sent. Nor does
   * it if they need a stamp, and a node that has only the first version might get them.
   */
  byte[] pack(AnalysedListing analysed, int sourceBytes, AnalysisVersion version) {
    if (libraries != UNSTAMPED && version == AnalysisVersion.FIRST) {
      return new byte[0];
    }
    byte[] packed = CODEC.encode(analysed);
    if (packed.length > 3L * sourceBytes + 512) {
      return new byte[0];
    } else if (libraries == UNSTAMPED) {
      return packed;
    }
    var stamped = new ByteWriter();
    stamped.writeRaw(packed, 0, packed.length);
    stamped.writeInt(libraries);
    return stamped.toByteArray();
  }

  /** Null if it was made under other libraries. */
  @Nullable AnalysedListing unpack(byte[] packed) {
    var in = new ByteReader(packed);
    AnalysedListing analysed = CODEC.read(in);
    return (in.remaining() > 0 ? in.readInt() : UNSTAMPED) == libraries ? analysed : null;
  }
}
