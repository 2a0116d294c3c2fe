/** Where repositories are: folders and S3 buckets. Everything here blocks, and is thread-safe. */
@NullMarked
package io.evenkeel.snapshot.blob;

import org.jspecify.annotations.NullMarked;
