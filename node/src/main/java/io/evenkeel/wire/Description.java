package io.evenkeel.wire;

import java.lang.reflect.AnnotatedElement;
import java.util.Set;

/**
 * The state of spelling a layout out as one format has it.
 *
 * @param seen the classes that are only named from here on, so that recursive types end
 */
record Description(int format, Set<Class<?>> seen) {
  boolean has(AnnotatedElement part) {
    Since since = part.getAnnotation(Since.class);
    return since == null || since.value() <= format;
  }
}
