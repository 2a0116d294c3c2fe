package io.evenkeel.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * Marks a record's component that bytes of an earlier format lack. When {@linkplain
 * Codec#decode(byte[], int) those are read}, the constructor is given null for it, and must replace
 * that unless the component is nullable. On a record, it marks a variant or message that nobody may
 * write in an earlier format. Feature levels and stored formats share one series of numbers from 16
 * on.
 */
@Target(ElementType.TYPE_USE)
@Retention(RetentionPolicy.RUNTIME)
public @interface Since {
  /** A component that was added earlier is never written as null, even if it is nullable. */
  int FIRST_WITH_NULLS = 16;

  /** The first format that has the component. */
  int value();
}
