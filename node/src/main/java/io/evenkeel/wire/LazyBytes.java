package io.evenkeel.wire;

/**
 * A value that is laid out as an array of bytes, which it need not make until it is written. Its
 * class has a public constructor that takes the array.
 */
public interface LazyBytes {
  byte[] bytes();
}
