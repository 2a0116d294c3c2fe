package io.evenkeel.schema;

import org.apache.lucene.util.BytesRef;

/** Takes each of a listing's placement words once. */
public interface WordSink {
  /** {@code hash} is the word's {@code Hashes.of}. The bytes are valid only during the call. */
  void accept(long hash, BytesRef word);
}
