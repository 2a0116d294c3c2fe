package io.evenkeel.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record's component that bytes of an earlier format lack. When {@linkplain
 * Codec#decode(byte[], int) those are read}, the constructor is given null for it.
 */
@Target(ElementType.TYPE_USE)
@Retention(RetentionPolicy.RUNTIME)
public @interface Since {
  /** The first format that has the component. */
  int value();
}
