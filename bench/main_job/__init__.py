"""The main job: reports under concurrent loads and corrections, with every total checked."""
