package io.evenkeel.wire;

import java.lang.annotation.ElementType;
import java.lang.annotation.Retention;
import java.lang.annotation.RetentionPolicy;
import java.lang.annotation.Target;

/**
 * The name by which bytes know a record, so that the record can be renamed or share its name.
 * Without one, a variant of a sealed type goes by its simple name, and a value of an open type by
 * its name within its package, such as {@code Calls$Ask}. On a component, it is the name in its
 * record's description.
 */
@Target({ElementType.TYPE, ElementType.RECORD_COMPONENT})
@Retention(RetentionPolicy.RUNTIME)
public @interface Tag {
  /** After a rename, the name within the package that the record was released with. */
  String value();
}
