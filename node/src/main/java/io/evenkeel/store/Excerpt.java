package io.evenkeel.store;

/**
 * Picks the part of a listing's source that a reader wants, so that the rest need not be sent or
 * kept. It is a record, which travels with the read and is equal to any that picks the same.
 */
public interface Excerpt {
  Excerpt WHOLE = new Whole();

  /** The source is valid JSON, and so is the result. */
  byte[] apply(byte[] source);

  /** Leaves out nothing. */
  record Whole() implements Excerpt {
    @Override
    public byte[] apply(byte[] source) {
      return source;
    }
  }
}
