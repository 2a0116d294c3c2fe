package io.evenkeel.schema;

/** Takes each of a listing's placement words once. */
public interface WordSink {
  /** {@code hash} is the word's {@code Hashes.of}. */
  void accept(long hash, String word);
}
