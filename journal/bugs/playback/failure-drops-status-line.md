# A request that met the end of its playback got no reply

## Found

`ffmpeg_decodes_a_movie_whose_index_the_sharer_has_not_reached` failed once in five full runs: the daemon closed a connection without a status line.
Its log had "playback ended" 9 ms after the share had failed.

## Cause

By reading the code: the share failed between the opening of the reader and its first read. That read returned its error at once, so hyper
discarded the head of the response, which it had buffered but not sent.

## Fix

The body yields once before it returns an error. The player then gets the head and a short body, as for any later failure, and 410 at its next request.

## Test

None forces this race. The test above is unchanged.
