/** What tests share: real clusters for those that run after packaging, and the mark of a bug. */
package io.evenkeel.testing;
